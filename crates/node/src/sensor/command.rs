//! A gauge behind a program that prints a value and the time at which it was measured.

use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use rustix::process::{Pid, Signal, kill_process_group};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};

use super::confinement::{Allowed, Confinement};
use super::polled::Measurement;
use crate::config::sensor::CommandConfig;
use crate::measurement::parse_time_ms;

const MAX_OUTPUT_BYTES: usize = 64 * 1024;
const SEPARATORS: [char; 4] = [' ', '\t', ',', ';'];
/// For how long a program's children may still print after it has ended.
const LINGER: Duration = Duration::from_millis(200);
/// Is told a process group, and kills it when its input ends. That is when the station does, even
/// by SIGKILL.
const WATCHER: &str = r#"read group && { read _; kill -s KILL -- "-$group"; }"#;
/// Becomes the program once it is given a line.
const GATE: &str = r#"read _ && exec "$@" </dev/null"#;

pub(super) async fn measure(
    config: &CommandConfig,
    confinement: Option<&Confinement>,
) -> Result<Measurement> {
    let Some(confinement) = confinement else { return measure_once(config, None).await };
    let (allowed, began) = (confinement.allowed(), Instant::now());
    let measured = measure_once(config, Some((confinement, &allowed))).await;
    if measured.is_ok() || began.elapsed().as_millis() >= config.timeout_ms.into() {
        return measured;
    }
    // A logger may have replaced its file since the rules were made.
    match confinement.allowed() {
        now if now == allowed => measured,
        now => measure_once(config, Some((confinement, &now))).await,
    }
}

async fn measure_once(
    config: &CommandConfig,
    rules: Option<(&Confinement, &Allowed)>,
) -> Result<Measurement> {
    let line = run(config, rules).await.context("the command failed")?;
    let (value, time_ms) = parse(&line).context("the command printed no value and time")?;
    Ok(Measurement { level_mm: config.scale().level_mm(value)?, time_ms })
}

async fn run(config: &CommandConfig, rules: Option<(&Confinement, &Allowed)>) -> Result<String> {
    let mut command = Command::new("/bin/sh");
    command.args(["-c", GATE, "cannot start"]).args(&config.command);
    command.current_dir(&config.dir).process_group(0);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut watcher = Command::new("/bin/sh");
    watcher.args(["-c", WATCHER]).process_group(0);
    watcher.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
    let mut watcher = watcher.spawn().context("cannot start /bin/sh to watch it")?;
    let runtime = tokio::runtime::Handle::current();
    let mut spawn = || {
        let _inside = runtime.enter();
        command.spawn().with_context(|| format!("cannot start in {}", config.dir.display()))
    };
    let mut child = match rules {
        Some((confinement, allowed)) => confinement.spawn(allowed, spawn)?,
        None => spawn()?,
    };
    if let Some((input, group)) = watcher.stdin.as_mut().zip(child.id()) {
        input.write_all(format!("{group}\n").as_bytes()).await.ok();
    }
    if let Some(mut gate) = child.stdin.take() {
        gate.write_all(b"\n").await.ok();
    }
    let timeout = Duration::from_millis(config.timeout_ms.into());
    let result = tokio::time::timeout(timeout, finish(&mut child)).await;
    // A child has an id until it is awaited. A script's own children end with it, or each turn
    // would leave another one hanging.
    if let Some(group) = group_of(&child) {
        kill_process_group(group, Signal::KILL).ok();
        child.kill().await?;
    }
    watcher.start_kill()?;
    watcher.wait().await?;
    result.unwrap_or_else(|_| Err(anyhow!("it took longer than `timeout_ms`")))
}

fn group_of(child: &Child) -> Option<Pid> {
    Pid::from_raw(child.id()?.cast_signed())
}

/// A child that the program leaves behind may keep its output open, and is then killed.
async fn finish(child: &mut Child) -> Result<String> {
    let group = group_of(child).context("it has gone")?;
    let (stdout, stderr) = (child.stdout.take(), child.stderr.take());
    let (mut printed, mut complaint) = (Vec::new(), Vec::new());
    let read = async { tokio::try_join!(read(stdout, &mut printed), read(stderr, &mut complaint)) };
    let linger = async {
        child.wait().await.ok();
        tokio::time::sleep(LINGER).await;
    };
    tokio::select! {
        biased;
        read = read => read.map(drop)?,
        () = linger => kill_process_group(group, Signal::KILL).unwrap_or_default(),
    }
    let (status, complaint) = (child.wait().await?, last_line(&complaint));
    ensure!(status.success(), "{}", format!("{status}: {complaint}").trim_end_matches(": "));
    Ok(last_line(&printed))
}

async fn read(pipe: Option<impl AsyncRead + Unpin>, bytes: &mut Vec<u8>) -> Result<()> {
    let mut pipe = pipe.context("it has no output")?;
    while pipe.read_buf(bytes).await? > 0 {
        ensure!(bytes.len() <= MAX_OUTPUT_BYTES, "it printed over {} KiB", MAX_OUTPUT_BYTES / 1024);
    }
    Ok(())
}

/// The last that is not empty. A field that was cut from the end of a CR LF line keeps its CR, which
/// then ends no line.
fn last_line(bytes: &[u8]) -> String {
    let rejoin = |text: String, separator| text.replace(&format!("\r{separator}"), " ");
    let text = SEPARATORS.iter().fold(encoding_rs::UTF_8.decode(bytes).0.into(), rejoin);
    text.trim().rsplit(['\r', '\n']).next().unwrap_or_default().trim().into()
}

fn parse(line: &str) -> Result<(f64, i64)> {
    let (value, time) = line.split_once(SEPARATORS).with_context(|| format!("{line:?}"))?;
    let (value, time) = (unquoted(value)?, unquoted(time.trim_start_matches(SEPARATORS))?);
    let value = value.parse().ok().with_context(|| format!("{value:?} is no number"))?;
    Ok((value, parse_time_ms(time, 1000.0)?))
}

/// A lone quote is left by a program that cuts a cell such as "3,412" at its comma.
fn unquoted(field: &str) -> Result<&str> {
    let text = field.strip_prefix('"').and_then(|it| it.strip_suffix('"')).unwrap_or(field);
    ensure!(!text.contains('"'), "`{field}` has an unpaired quote, so a cell has been cut in two");
    Ok(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_is_a_value_and_a_time_whose_zone_is_known() {
        for line in ["3.5 60", "3.5, 1970-01-01T00:01:00Z", "3.5;\"1970-01-01 01:01:00+01:00\""] {
            assert_eq!(parse(line).unwrap(), (3.5, 60_000), "{line}");
        }
        for line in ["", "3.5", "3,5 60", "3.5 1970-01-01T00:01:00", "high 60", "3.5 nan"] {
            assert!(parse(line).is_err(), "{line}");
        }
    }

    #[test]
    fn a_part_of_a_quoted_cell_is_no_value() {
        assert_eq!(parse("\"3.5\",\"60\"").unwrap(), (3.5, 60_000));
        for line in ["\"3 60", "412\" 60", "\"3 \"60\"", "\"3 60\"", "3 \"60", "\"3,412\" 60"] {
            assert!(parse(line).unwrap_err().to_string().contains("unpaired quote"), "{line}");
        }
    }

    fn script(text: &str, dir: &std::path::Path) -> CommandConfig {
        let keys = "command = ['sh', '-c']\nscale_mm = 1.0\noffset_mm = 0\nvalid = [0.0, 9.0]";
        let mut config: CommandConfig = toml::from_str(keys).unwrap();
        config.command.push(text.into());
        CommandConfig { dir: dir.into(), ..config }
    }

    async fn confined(config: &CommandConfig) -> Result<String> {
        let confinement = Confinement::in_dir(&config.dir);
        run(config, Some((&confinement, &confinement.allowed()))).await
    }

    #[tokio::test]
    async fn a_command_reaches_its_own_files_and_no_secret_by_any_way() {
        let nodes = tempfile::tempdir().unwrap();
        let dir = nodes.path().join("own");
        let lay_out = "mkdir -p own/data own/work other; cd own
            for it in identity.key identity.r01.pem data/share config.toml logger.csv ../other/identity.key; do
                echo 1 >$it
            done
            ln identity.key hard; ln -s data soft";
        let mut shell = Command::new("sh");
        assert!(shell.args(["-ec", lay_out]).current_dir(&nodes).status().await.unwrap().success());
        let held = std::fs::File::open(dir.join("data/share")).unwrap();
        let by_its_descriptor =
            format!("cat /proc/$PPID/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&held));
        for allowed in [
            "cat logger.csv config.toml",
            "echo 2 >>logger.csv; ls",
            "echo 2 >work/new; mv work/new work/old; cat work/old",
        ] {
            confined(&script(&format!("set -e; {allowed}"), &dir)).await.expect(allowed);
        }
        for refused in [
            "cat identity.key",
            "cat data/share",
            "cat hard",
            "cat soft/share",
            "cat ../other/identity.key",
            "ln data/share work/link",
            "mv identity.key renamed",
            "mv data work",
            "echo 2 >identity.r01.pem",
            "echo 2 >>config.toml",
            &by_its_descriptor,
            "cat /proc/$PPID/root/$PWD/identity.key",
            "for it in /proc/$PPID/mem /proc/$PPID/task/*/mem; do true <$it && exit; done",
        ] {
            assert!(confined(&script(refused, &dir)).await.is_err(), "{refused}");
        }
    }

    #[tokio::test]
    async fn a_file_that_is_replaced_as_the_command_starts_costs_no_level() {
        let dir = tempfile::tempdir().unwrap();
        let [started, level] = ["started", "level"].map(|it| dir.path().join(it));
        std::fs::write(&started, "").unwrap();
        let config = script("echo >started; until [ -s level ]; do :; done; cat level", dir.path());
        let logger = async {
            while started.metadata().unwrap().len() == 0 {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            std::fs::write(level, "3 60").unwrap();
        };
        let confinement = Confinement::in_dir(dir.path());
        let both = async { tokio::join!(measure(&config, Some(&confinement)), logger).0 };
        let measured = tokio::time::timeout(Duration::from_secs(60), both).await.unwrap();
        assert_eq!(measured.unwrap().level_mm, 3);
    }

    #[test]
    fn a_field_from_the_end_of_a_cr_lf_line_ends_no_line() {
        for printed in ["3.5\r 60\n", "3.5\r,60\r\n", "1 50\r3.5 60\r"] {
            assert_eq!(parse(&last_line(printed.as_bytes())).unwrap(), (3.5, 60_000));
        }
    }

    #[tokio::test]
    async fn a_child_that_keeps_the_output_open_costs_no_level_and_is_killed() {
        let dir = tempfile::tempdir().unwrap();
        let config = script("sleep 100 & echo $!", dir.path());
        let child =
            format!("/proc/{}/cwd", confined(&config).await.unwrap().parse::<u32>().unwrap());
        let has_ended = |_| {
            std::thread::sleep(Duration::from_millis(50));
            !std::path::Path::new(&child).exists()
        };
        assert!((0..600).any(has_ended));
    }
}
