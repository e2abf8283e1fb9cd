"""The dams' stand-in: judges a basin from outside, knowing only its public keys and its API."""
