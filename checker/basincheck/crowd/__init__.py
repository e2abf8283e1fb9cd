"""A relay under a crowd of residents."""
