//! Commands that make and run a whole basin from one directory.

pub mod demo;
pub mod init;
pub mod traces;
pub mod up;
