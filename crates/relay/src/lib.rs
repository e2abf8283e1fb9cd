//! Follows stations, and serves dams and residents.
