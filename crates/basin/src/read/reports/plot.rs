//! A chart of every gauge's reports: their levels above, and their distances from the reading below.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, bail};
use basin_api::wire::{DatumName, ReportsJson};
use basin_archive::dates::timestamp;
use basin_reading::{Epoch, ReachId, Schedule, Score};
use plotters::coord::Shift;
use plotters::prelude::*;

use crate::shared::show;

const SIZE: (u32, u32) = (1280, 800);
const LEGEND_WIDTH: u32 = 260;
/// However long the span is, each gauge keeps only its extremes in so many columns.
const MAX_COLUMNS: u64 = 900;
const FONT: &str = "sans-serif";
const GREY: RGBColor = RGBColor(160, 160, 160);

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;

/// The lowest and the highest value in each column that has any.
#[derive(Default)]
struct Line(BTreeMap<u64, [i64; 2]>);

impl Line {
    fn add(&mut self, column: u64, mm: i64) {
        let [low, high] = self.0.entry(column).or_insert([mm; 2]);
        (*low, *high) = (mm.min(*low), mm.max(*high));
    }

    fn values(&self) -> impl Iterator<Item = i64> + Clone {
        self.0.values().flatten().copied()
    }
}

/// One gauge, or the reading.
#[derive(Default)]
struct Series {
    level: Line,
    distance: Line,
}

impl Series {
    fn add(&mut self, column: u64, level_mm: i32, reading_mm: Option<i32>) {
        self.level.add(column, level_mm.into());
        if let Some(reading_mm) = reading_mm {
            self.distance.add(column, i64::from(level_mm) - i64::from(reading_mm));
        }
    }

    fn furthest_mm(&self) -> i64 {
        self.distance.values().max_by_key(|it| it.abs()).unwrap_or(0)
    }
}

struct Styled<'a> {
    label: String,
    style: ShapeStyle,
    series: &'a Series,
}

pub struct Plot {
    reach: ReachId,
    schedule: Schedule,
    epochs: Range<Epoch>,
    column_epochs: u64,
    reading: Series,
    gauges: BTreeMap<String, Series>,
    /// Of the first epoch, once there is one.
    datum: Option<Option<DatumName>>,
    /// The time of the first epoch that has another.
    other_datum_ms: Option<u64>,
}

impl Plot {
    /// For one in `every` of these epochs.
    pub fn new(reach: ReachId, schedule: Schedule, epochs: Range<Epoch>, every: u64) -> Self {
        let samples = epochs.end.saturating_sub(epochs.start).div_ceil(every);
        let column_epochs = samples.div_ceil(MAX_COLUMNS).max(1) * every;
        let (reading, gauges) = Default::default();
        Self {
            reach,
            schedule,
            epochs,
            column_epochs,
            reading,
            gauges,
            datum: None,
            other_datum_ms: None,
        }
    }

    pub fn add(&mut self, json: &ReportsJson) {
        if !DatumName::are_same(*self.datum.get_or_insert(json.outcome.datum), json.outcome.datum) {
            self.other_datum_ms.get_or_insert(json.outcome.time_ms);
        }
        let column = (json.outcome.epoch - self.epochs.start) / self.column_epochs;
        let reading_mm = json.outcome.signed_reading().map(|it| it.reading.level_mm);
        reading_mm.into_iter().for_each(|mm| self.reading.add(column, mm, reading_mm));
        for report in &json.reports {
            let gauge = self.gauges.entry(report.station.clone()).or_default();
            gauge.add(column, report.level_mm, reading_mm);
        }
    }

    /// The SVG text, with an upright line at `moment_ms`.
    pub fn draw(&self, moment_ms: Option<u64>) -> Result<String> {
        if let Some(time) = self.other_datum_ms.map(show::time) {
            bail!(
                "the datum changes at {time}, and a chart has one datum: plot the times before and from then apart"
            );
        }
        let (mut svg, styled) = (String::new(), self.styled());
        {
            let page = SVGBackend::with_string(&mut svg, SIZE).into_drawing_area();
            page.fill(&WHITE)?;
            let (charts, legend) = page.split_horizontally(SIZE.0 - LEGEND_WIDTH);
            let (upper, lower) = charts.split_vertically(SIZE.1 / 2);
            let day = timestamp(self.time_ms(0)).strftime("%Y-%m-%d");
            let above = show::above(self.datum.flatten());
            let title =
                format!("{}: what each gauge reported, in mm{above}, from {day} (UTC)", self.reach);
            self.draw_chart(&upper, &title, &styled, |it| &it.level, moment_ms)?;
            let title = "Each report less the signed reading, in mm";
            self.draw_chart(&lower, title, &styled, |it| &it.distance, moment_ms)?;
            draw_legend(&legend, &styled)?;
            page.present()?;
        }
        Ok(svg)
    }

    /// The reading, and then the gauges, furthest first. Only those that strayed get a colour.
    fn styled(&self) -> Vec<Styled<'_>> {
        let mut gauges = Vec::from_iter(&self.gauges);
        gauges.sort_by_cached_key(|(_, series)| Reverse(series.furthest_mm().abs()));
        let gauges = gauges.into_iter().enumerate().map(|(rank, (name, series))| {
            let furthest_mm = series.furthest_mm();
            let has_strayed = furthest_mm.abs() > Score::MAX_OFF_MM.into();
            let colour = if has_strayed { Palette99::pick(rank).to_rgba() } else { GREY.to_rgba() };
            Styled { label: format!("{name}: {furthest_mm:+} mm"), style: colour.into(), series }
        });
        let (label, style) = ("The signed reading".into(), BLACK.stroke_width(2));
        [Styled { label, style, series: &self.reading }].into_iter().chain(gauges).collect()
    }

    fn time_ms(&self, column: u64) -> u64 {
        self.schedule.tick_ms(self.epochs.start + column * self.column_epochs)
    }

    fn draw_chart(
        &self,
        area: &Area,
        title: &str,
        styled: &[Styled],
        line: fn(&Series) -> &Line,
        moment_ms: Option<u64>,
    ) -> Result<()> {
        let values = styled.iter().flat_map(|it| line(it.series).values());
        let (low, high) = (values.clone().min().unwrap_or(0), values.max().unwrap_or(0));
        let margin = (high - low) / 20 + 5;
        let (low, high) = (low - margin, high + margin);
        let times_ms = self.time_ms(0)..self.schedule.tick_ms(self.epochs.end);
        let mut chart = (ChartBuilder::on(area).caption(title, (FONT, 20)).margin(16))
            .margin_right(48)
            .x_label_area_size(28)
            .y_label_area_size(64)
            .build_cartesian_2d(
                times_ms.clone().with_key_points(round_times(&times_ms)),
                low..high,
            )?;
        let time = |ms: &u64| timestamp(*ms).strftime("%d %b %H:%M:%S").to_string();
        (chart.configure_mesh().light_line_style(TRANSPARENT).label_style((FONT, 15)))
            .x_label_formatter(&time)
            .draw()?;
        for Styled { style, series, .. } in styled.iter().rev() {
            // A line breaks where its gauge was silent.
            for run in Vec::from_iter(&line(series).0).chunk_by(|a, b| a.0 + 1 == *b.0) {
                let ends = run.iter().flat_map(|(at, mm)| mm.map(|mm| (self.time_ms(**at), mm)));
                let mut points = Vec::from_iter(ends);
                points.dedup();
                let dot = if points.len() == 1 { 2 } else { 0 };
                chart.draw_series(LineSeries::new(points, *style).point_size(dot))?;
            }
        }
        if let Some(ms) = moment_ms.filter(|it| times_ms.contains(it)) {
            chart.draw_series(DashedLineSeries::new(
                [(ms, low), (ms, high)],
                6,
                4,
                BLACK.into(),
            ))?;
        }
        Ok(())
    }
}

/// A few round times to label the axis with.
fn round_times(times_ms: &Range<u64>) -> Vec<u64> {
    const DAY_S: u64 = 86_400;
    const STEPS_S: [u64; 13] =
        [1, 5, 15, 30, 60, 120, 300, 600, 1800, 3600, 10_800, 21_600, 43_200];
    let least_s = (times_ms.end - times_ms.start).div_ceil(7000);
    let round_s = STEPS_S.into_iter().find(|it| *it >= least_s);
    let step_ms = 1000 * round_s.unwrap_or(least_s.next_multiple_of(DAY_S));
    (times_ms.start.next_multiple_of(step_ms)..times_ms.end).step_by(step_ms as usize).collect()
}

fn draw_legend(area: &Area, styled: &[Styled]) -> Result<()> {
    let height = (SIZE.1 as i32 / (styled.len() as i32 + 4)).min(22);
    area.draw(&Text::new("Furthest from the reading", (0, 20), (FONT, 18)))?;
    for (Styled { label, style, .. }, row) in styled.iter().zip(0..) {
        let y = 48 + row * height;
        area.draw(&PathElement::new([(0, y + 6), (24, y + 6)], style.stroke_width(3)))?;
        area.draw(&Text::new(label.as_str(), (32, y), (FONT, 15)))?;
    }
    Ok(())
}
