//! Outcomes on disk, and the HTTP API that serves them.
