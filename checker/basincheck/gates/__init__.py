"""What dams tell their gates, and relays tell residents, while a flood destroys the gauges."""
