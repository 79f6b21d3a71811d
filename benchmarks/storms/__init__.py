"""The failures that appear only at scale, on one machine or on one machine for each node."""
