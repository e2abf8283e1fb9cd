"""What the tests against other people's clients have in common."""
