//! One value of `/metrics`, as any part of a process hands it over.

/// A counter if its name ends in `_total`, and otherwise a gauge.
#[derive(Clone, Debug, PartialEq)]
pub struct Sample {
    pub name: String,
    pub labels: Vec<(&'static str, String)>,
    pub value: f64,
}

impl Sample {
    pub fn new(name: &str, value: impl Into<f64>) -> Self {
        Self { name: name.into(), labels: Vec::new(), value: value.into() }
    }

    /// Puts a label before the others. Its value may be any text.
    pub fn of(mut self, label: &'static str, value: impl ToString) -> Self {
        self.labels.insert(0, (label, value.to_string()));
        self
    }
}
