"""A worker process that owns descriptors on a mount, so that the script's own children inherit
none.
"""

import multiprocessing


def serve_calls(connection):
    while True:
        function, arguments = connection.recv()
        try:
            connection.send((function(*arguments), None))
        except OSError as error:
            connection.send((None, error))


class Worker:
    def __init__(self):
        self.connection, child_connection = multiprocessing.Pipe()
        self.process = multiprocessing.Process(target=serve_calls, args=(child_connection,))
        self.process.start()

    def start_call(self, function, *arguments):
        self.connection.send((function, arguments))

    def wait_for_result(self, timeout=60):
        """Raises the call's OSError, or TimeoutError after `timeout` seconds."""
        if not self.connection.poll(timeout):
            raise TimeoutError(f"the call has not returned after {timeout} s")
        result, error = self.connection.recv()
        if error:
            raise error
        return result

    def call_function(self, function, *arguments, timeout=60):
        self.start_call(function, *arguments)
        return self.wait_for_result(timeout)
