"""The clients: they ask, listen and write down what they are told."""
