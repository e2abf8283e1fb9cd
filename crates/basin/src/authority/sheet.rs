//! The operator's list of changes, which is a CSV file. `docs/keys.md` has its columns.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use basin_cluster::Address;
use basin_node::config::text::parse_proved_key;
use basin_node::measurement::parse_whole_mm;
use basin_node::table::{BadRow, Row, Table, ensure_decoded, keyword};
use basin_node::{MemberEntry, Versions};
use basin_protocol::roster::{self, Calibration, Change};
use basin_reading::{Member, Position};

use super::rebuilding::OPERATORS_WORD;
use super::request::{Action, Newcomer, Request};
use crate::shared::desk_files::confirmed_dir;
use crate::shared::settings::Tolerance;

const COLUMNS: [&str; 8] = ["action", "reach", "out", "in", "name", "value", "guarded", "without"];
/// These are for people. Any other column may be a slip for one that matters, and is refused.
const REMARKS: [&str; 8] =
    ["note", "notes", "comment", "comments", "remark", "remarks", "reason", "date"];
const MAX_FILE_BYTES: u64 = 4 << 20;

/// Where the identity of a newcomer comes from, if the list gives only its name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Identities<'a> {
    /// What this desk has confirmed, or `NAME.toml` beside the list.
    Entries {
        desk: &'a Path,
    },
    Provisioned,
}

pub fn read(path: &Path, identities: Identities) -> Result<Vec<Request>> {
    let is_header =
        |columns: &[String]| columns.iter().any(|it| it == "action" || it == "out" || it == "in");
    let table = read_table(path, is_header, "out,in")?;
    let dir = path.parent().unwrap_or(Path::new(""));
    let request = |row: &Row| {
        let request = Cells::new(&table.columns, row).and_then(|it| it.request(dir, identities));
        request.with_context(|| format!("line {} of {}", row.line, path.display()))
    };
    table.rows.iter().map(request).collect()
}

fn read_table(path: &Path, is_header: fn(&[String]) -> bool, header: &str) -> Result<Table> {
    let (mut bytes, name) = (Vec::new(), path.display());
    let read = File::open(path).and_then(|it| it.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes));
    let size = read.with_context(|| format!("cannot read {name}"))?;
    ensure!(size as u64 <= MAX_FILE_BYTES, "{name} is over {} MiB", MAX_FILE_BYTES >> 20);
    Table::parse(&bytes, is_header).map_err(|error| {
        if error.is::<BadRow>() {
            error.context(format!("cannot use {name}"))
        } else {
            error.context(format!("{name} must begin like `{header}`"))
        }
    })
}

pub fn read_entry(path: &Path) -> Result<Member> {
    let name = path.display();
    let text = fs::read_to_string(path).with_context(|| format!("cannot read the entry {name}"))?;
    let parse = || {
        let entry: MemberEntry = toml::from_str(&text)?;
        entry.check().map(|()| entry.into())
    };
    parse().with_context(|| format!("{name} is not what `basin keygen --name` prints"))
}

/// The cells of one row that are not empty, and that nothing has used yet.
struct Cells<'a> {
    line: usize,
    unused: BTreeMap<&'a str, &'a str>,
}

impl<'a> Cells<'a> {
    fn new(columns: &'a [String], row: &'a Row) -> Result<Self> {
        let mut unused = BTreeMap::new();
        for (index, cell) in row.cells.iter().enumerate().filter(|(_, it)| !it.is_empty()) {
            let column = columns.get(index).map_or("", String::as_str);
            ensure!(!column.is_empty(), "{cell:?} stands in a column without a name");
            if !REMARKS.contains(&column) {
                ensure_decoded(cell)?;
                let known = COLUMNS.join(", ");
                ensure!(
                    COLUMNS.contains(&column),
                    "the column {column:?} is none of {known} and note"
                );
                ensure!(
                    unused.insert(column, cell.as_str()).is_none(),
                    "`{column}` is given twice"
                );
            }
        }
        Ok(Self { line: row.line, unused })
    }

    fn take(&mut self, column: &str) -> Option<&'a str> {
        self.unused.remove(column)
    }

    fn need(&mut self, column: &str) -> Result<&'a str> {
        self.take(column).with_context(|| format!("`{column}` is missing"))
    }

    fn request(mut self, dir: &Path, identities: Identities) -> Result<Request> {
        let verb = self.take("action").unwrap_or("swap");
        let action = self.action(verb, dir, identities)?;
        let reach = self.take("reach").map(|it| it.to_lowercase().parse()).transpose()?;
        let names = self.take("without").unwrap_or_default().split([',', ';', ' ', '\n']);
        let without = names.filter(|it| !it.is_empty()).map(String::from).collect();
        let is_guarded = match self.take("guarded").map(keyword).as_deref() {
            None | Some("no" | "n" | "false" | "0") => false,
            Some("yes" | "y" | "true" | "1" | "x") => true,
            Some(other) => bail!("`guarded` is {other:?}, but must be yes or no"),
        };
        let despite_lacking_history = matches!(action, Action::RemoveWitness(_))
            && self.unused.get("value").is_some_and(|it| keyword(it) == "despite_lacking_history");
        if despite_lacking_history {
            self.take("value");
        }
        let is_a_rebuild = keyword(verb) == "rebuild";
        ensure!(
            !is_a_rebuild || self.take("value").map(keyword) == Some(keyword(OPERATORS_WORD)),
            "a rebuild keeps the key, though whoever finds enough of the lost disks has that key for \
             ever. To accept that, give the row the `value` {OPERATORS_WORD}"
        );
        if let Some((column, cell)) = self.unused.first_key_value() {
            bail!("{verb} takes no `{column}`, but that is {cell:?}");
        }
        Ok(Request {
            line: Some(self.line),
            reach,
            action,
            without,
            is_guarded,
            despite_lacking_history,
            is_a_rebuild,
            may_lower_threshold: false,
        })
    }

    fn action(&mut self, verb: &str, dir: &Path, identities: Identities) -> Result<Action> {
        let has = |column| self.unused.contains_key(column);
        Ok(match keyword(verb).as_str() {
            "swap" if has("in") && !has("out") => {
                Action::AddStation(newcomer(self.need("in")?, dir, identities)?)
            }
            "swap" if has("out") && !has("in") => Action::DropStation(self.need("out")?.into()),
            "swap" | "rebuild" => Action::Swap {
                outgoing: self.need("out")?.into(),
                incoming: newcomer(self.need("in")?, dir, identities)?,
            },
            "vacate" => Action::Vacate(self.need("out")?.into()),
            "add_witness" => Action::AddWitness(newcomer(self.need("in")?, dir, identities)?),
            "remove_witness" => Action::RemoveWitness(self.need("out")?.into()),
            "move" => {
                let (name, value) = (self.need("name")?.into(), self.need("value")?);
                let (peer, http) = value.split_once(' ').unwrap_or((value, value));
                Action::Move { name, peer: address(peer)?, http: address(http.trim())? }
            }
            "set" => Action::Set(setting(self.need("name")?, self.need("value")?)?),
            "calibrate" => {
                let (station, value) = (self.need("name")?.into(), self.need("value")?);
                let table = (keyword(value) != "none").then(|| read_calibration(&dir.join(value)));
                Action::Calibrate { station, table: table.transpose()? }
            }
            "locate" => Action::Locate {
                station: self.need("name")?.into(),
                position: position(self.need("value")?)?,
            },
            "close" => {
                ensure!(self.unused.contains_key("reach"), "`reach` is missing");
                ensure!(
                    self.take("value").map(keyword) == Some(keyword("for-good")),
                    "a closed reach destroys its key, and can never be opened again. To accept that, give \
                     the row the `value` for-good"
                );
                Action::Set(Change::Close)
            }
            "retire" => Action::Retire,
            "cancel" => Action::Cancel,
            _ => bail!(
                "the action {verb:?} is none of swap, rebuild, vacate, add-witness, remove-witness, move, set, \
                 calibrate, locate, retire, close and cancel"
            ),
        })
    }
}

fn newcomer(cell: &str, dir: &Path, identities: Identities) -> Result<Newcomer> {
    if cell.ends_with(".toml") {
        return read_entry(&dir.join(cell)).map(Newcomer::Entry);
    }
    let Identities::Entries { desk } = identities else {
        return Ok(Newcomer::Named(cell.to_lowercase()));
    };
    let confirmed = confirmed_dir(desk).join(format!("{}.toml", cell.to_lowercase()));
    let files = [confirmed, dir.join(format!("{cell}.toml"))].into_iter().filter(|it| it.exists());
    let mut entries = files.map(|it| read_entry(&it)).collect::<Result<Vec<_>>>()?;
    let entry = entries.pop().with_context(|| {
        format!(
            "{cell} is not confirmed (see `basin waiting`), and no {cell}.toml lies beside the list"
        )
    })?;
    ensure!(entry.name.eq_ignore_ascii_case(cell), "{cell}.toml is the entry of {}", entry.name);
    ensure!(
        entries.iter().all(|it| *it == entry),
        "the {cell}.toml beside the list is another than the one that was confirmed"
    );
    Ok(Newcomer::Entry(entry))
}

fn address(text: &str) -> Result<String> {
    text.parse::<Address>().map(|it| it.to_string()).map_err(|form| anyhow!("{text:?}: {form}"))
}

fn setting(name: &str, value: &str) -> Result<Change> {
    let no_number = || format!("{name} is {value:?}, but must be a whole number");
    // A spreadsheet may write 150 as 150.0.
    let whole = || u64::try_from(parse_whole_mm(value).ok()?).ok();
    Ok(match keyword(name).as_str() {
        "delta_ms" => Change::DeltaMs(whole().with_context(no_number)?),
        "wire_version" => {
            wire_version(whole().and_then(|it| it.try_into().ok()).with_context(no_number)?)?
        }
        "tolerance_mm" => {
            let tolerance = value.to_lowercase().parse::<Tolerance>();
            Change::ToleranceMm(
                tolerance.map_err(|form| anyhow!("{name} is {value:?}, but {form}"))?.0,
            )
        }
        "authority" => Change::Authority(parse_proved_key(value)?),
        "datum" => {
            Calibration { datum: Some(value.to_owned().try_into()?), ..Calibration::default() }
                .into()
        }
        "position" => {
            Calibration { reference: Some(position(value)?), ..Calibration::default() }.into()
        }
        _ => bail!(
            "the setting {name:?} is none of delta_ms, tolerance_mm, datum, position, authority \
             and wire_version"
        ),
    })
}

/// An order for any other version would wait for ever, and every later plan would repeat it.
pub fn wire_version(version: u32) -> Result<Change> {
    let spoken = u32::from(Versions::SPOKEN.newest);
    ensure!(
        (spoken..=spoken + 1).contains(&version),
        "wire_version is {version}, but this program speaks {spoken}: there is no way back, and no \
         version can be skipped"
    );
    Ok(Change::WireVersion(version))
}

fn position(text: &str) -> Result<Position> {
    // Without a decimal point, a comma between digits may be a decimal comma, as in `51,51 -0,12`.
    let is_a_separator = |it| matches!(it, ' ' | ';') || (it == ',' && text.contains('.'));
    let angles = text.split(is_a_separator).map(|it| it.trim_end_matches(',').replace(',', "."));
    let angles = angles.filter(|it| !it.is_empty());
    let angles =
        Vec::from_iter(angles.map(|it| it.parse::<f64>().ok().filter(|it| it.is_finite())));
    let [Some(latitude), Some(longitude)] = angles[..] else {
        bail!("{text:?} is no latitude and longitude in degrees, like `30.0533 -99.1634`");
    };
    let scaled = |degrees: f64| (degrees * f64::from(Position::PER_DEGREE)).round() as i32;
    Ok([latitude, longitude].map(scaled).try_into()?)
}

pub fn read_calibration(path: &Path) -> Result<roster::Table> {
    const HEADER: [&str; 2] = ["raw_mm", "level_mm"];
    let is_header = |columns: &[String]| HEADER.iter().all(|it| columns.contains(&(*it).into()));
    let table = read_table(path, is_header, &HEADER.join(","))?;
    let point = |row: &Row| {
        let [raw_mm, level_mm] = HEADER.map(|column| {
            let mut cells = table.columns.iter().zip(&row.cells);
            let cell = cells.find(|(it, _)| *it == column).map_or("", |(_, cell)| cell);
            parse_whole_mm(cell).with_context(|| format!("line {} of {}", row.line, path.display()))
        });
        Ok((raw_mm?, level_mm?))
    };
    let mut points = table.rows.iter().map(point).collect::<Result<Vec<_>>>()?;
    points.sort_unstable();
    points.try_into().with_context(|| format!("in {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_may_have_decimal_commas_and_one_such_number_is_no_position() {
        let london = position("51.51 -0.12").unwrap();
        for text in ["51.51,-0.12", "51.51, -0.12", "51,51 -0,12", "51,51; -0,12", "51,51, -0,12"] {
            assert_eq!(position(text).unwrap(), london, "{text}");
        }
        assert!(position("51,51").is_err() && position("51, 51").is_ok());
    }

    #[test]
    fn a_whole_number_may_have_empty_decimals_unless_they_could_be_thousands() {
        assert_eq!(setting("tolerance_mm", "1500.0").unwrap(), Change::ToleranceMm(Some(1500)));
        assert_eq!(setting("delta_ms", "150.0").unwrap(), Change::DeltaMs(150));
        assert!(["1.500", "1500.5", "-1"].iter().all(|it| setting("tolerance_mm", it).is_err()));
    }

    #[test]
    fn a_list_can_neither_go_back_to_a_wire_format_nor_skip_one() {
        let spoken = Versions::SPOKEN.newest;
        let is_taken = |version: u8| setting("wire_version", &version.to_string()).is_ok();
        let versions = [spoken - 1, spoken, spoken + 1, spoken + 2];
        assert_eq!(versions.map(is_taken), [false, true, true, false]);
    }
}
