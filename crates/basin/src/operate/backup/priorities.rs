//! A witness's settings for an overload, which `basin join` cannot know and so a restore must bring back.

use std::path::Path;

use anyhow::Result;
use basin_node::WitnessConfig;
use toml::Value;

use super::file::Priorities;
use crate::joining::configuration::set_value;
use crate::shared::system::note;

impl Priorities {
    pub fn of(config: &WitnessConfig) -> Option<Self> {
        let has_any =
            !config.reaches_feeding_dams.is_empty() || config.max_served_reaches.is_some();
        has_any.then(|| Self {
            witness: config.name.clone(),
            reaches_feeding_dams: config.reaches_feeding_dams.clone(),
            max_served_reaches: config.max_served_reaches.map(Into::into),
        })
    }

    /// Adds what the file lacks. Every witness has the same list, but the limit is one machine's.
    pub fn restore(&self, config: &WitnessConfig, file: &Path) -> Result<()> {
        let list = Vec::from_iter(self.reaches_feeding_dams.iter().map(ToString::to_string));
        let list =
            (config.reaches_feeding_dams.is_empty() && !list.is_empty()).then(|| Value::from(list));
        let is_lacking = self.witness == config.name && config.max_served_reaches.is_none();
        let limit = self.max_served_reaches.filter(|it| is_lacking && *it > 0).map(Value::from);
        for (key, value) in [("reaches_feeding_dams", list), ("max_served_reaches", limit)] {
            let Some(value) = value else { continue };
            set_value(file, key, &value)?;
            note(format_args!("Set `{key} = {value}`, as the backup has it."));
        }
        Ok(())
    }
}
