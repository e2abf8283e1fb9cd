"""The benchmark. It uses only the public interface, so it can compare any two versions."""
