"""Records what clients of real mounts send and receive under faults, and checks the record."""
