"""Requests to a node's web server, or to Prometheus."""

import http.client
import urllib.parse


def send_request(url, path, method="GET", headers=None):
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc, timeout=20)
    connection.request(method, path, headers=headers or {})
    response = connection.getresponse()
    return response.status, response.read().decode()
