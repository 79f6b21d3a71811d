"""The rates at which one daemon saturates, beside raw TCP."""
