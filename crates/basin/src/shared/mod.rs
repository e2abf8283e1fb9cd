//! What several groups of commands use. Nothing here imports a command.

pub mod desk_files;
pub mod launch;
pub mod missing_reaches;
pub mod progress;
pub mod relays;
pub mod reported;
pub mod settings;
pub mod show;
pub mod source;
pub mod system;
pub mod versions;
