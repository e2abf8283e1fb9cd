//! Whether a Modbus gauge's byte order is the configured one.
//!
//! No rule on its values can tell: 1,036 with its bytes swapped is 3,076, and both are levels. So wherever
//! another order gives a level too, the keeper must state what the staff gauge reads.

use anyhow::{Result, bail, ensure};
use basin_node::config::gauge::GaugeConfig;

pub const ONLY_MODBUS: &str = "--staff-mm is for a station with a Modbus gauge";
/// A sound gauge is no further than this from its staff gauge.
const NEAR_MM: u32 = 100;

/// Returns the stage that these registers give.
pub fn check(config: &GaugeConfig, registers: &[u16], staff_mm: Option<i32>) -> Result<i32> {
    let orders = [(false, false), (false, true), (true, false), (true, true)];
    let stages = orders.into_iter().filter_map(|(low_word_first, low_byte_first)| {
        let config = GaugeConfig { low_word_first, low_byte_first, ..config.clone() };
        let keys =
            format!("`low_word_first = {low_word_first}` and `low_byte_first = {low_byte_first}`");
        Some((config.level_mm(registers).ok()?, keys))
    });
    let own_mm = config.level_mm(registers);
    let mut others = stages.filter(|it| Some(&it.0) != own_mm.as_ref().ok());
    let Some(staff_mm) = staff_mm else {
        if let (Ok(own_mm), Some((mm, keys))) = (&own_mm, others.next()) {
            bail!(
                "the gauge gives {own_mm} mm, but {mm} mm with {keys}. \
                 Read the staff gauge, and give that with --staff-mm"
            );
        }
        return own_mm;
    };
    let own_off_mm = own_mm.as_ref().map_or(u32::MAX, |it| it.abs_diff(staff_mm));
    if let Some((mm, keys)) = others.min_by_key(|it| it.0.abs_diff(staff_mm))
        && mm.abs_diff(staff_mm) < own_off_mm.min(NEAR_MM + 1)
    {
        bail!("the byte order is wrong: set {keys}, with which the gauge gives {mm} mm");
    }
    let own_mm = own_mm?;
    ensure!(
        own_off_mm <= NEAR_MM,
        "the gauge gives {own_mm} mm, which is over {NEAR_MM} mm from the staff gauge's {staff_mm} mm: \
         check `address`, `format`, `scale_mm` and `offset_mm`"
    );
    Ok(own_mm)
}
