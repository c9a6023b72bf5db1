"""Compares scenarios under a restart, a crash or a fence with the same scenarios on local disk."""
