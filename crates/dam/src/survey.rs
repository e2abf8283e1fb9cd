//! The first questions to a reach's sources, before the dam asks the time through any of them.
//!
//! Every source gets to show its voucher, so that a quick liar's old one does not count even for a
//! moment. And a name or a key that matches no reach is found now, and not in a flood.
//!
//! A reach that no source serves may have been retired since the dam was set up. It must not cost the controller the
//! other reaches at a start that nobody attends, so the dam stops only if none of its reaches is served.

use std::time::Duration;

use anyhow::{Result, bail};
use basin_api::wire::ReachJson;
use basin_reading::ReachId;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, join_all};
use tokio::time::timeout;

use crate::REQUEST_TIMEOUT;
use crate::source::{News, Source};
use crate::voucher::Pin;

/// How long a source that hangs can delay the questions to the others.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub enum Finding {
    /// The pinned key has signed the voucher of this other reach.
    KeyOf(ReachId),
    /// The source says that it serves only these reaches.
    OnlyOthers(Vec<ReachId>),
}

/// The first questions to one source. Those to a slow one outlast the survey.
pub type Examination = Shared<BoxFuture<'static, Option<Finding>>>;

pub fn begin(source: Source) -> Examination {
    async move { timeout(REQUEST_TIMEOUT, examine(&source)).await.ok().flatten() }.boxed().shared()
}

/// Fails if the configuration is proved wrong. Returns the complaint if every source denies the reach.
pub async fn survey(reach: ReachId, examinations: &[Examination]) -> Result<Option<String>> {
    let ask = async |examination| timeout(PATIENCE, examination).await.ok().flatten();
    let (mut served, mut denials) = (Vec::new(), 0);
    for finding in join_all(examinations.iter().cloned().map(ask)).await.into_iter().flatten() {
        match finding {
            Finding::KeyOf(other) => {
                bail!("the `key_file` of {reach} is the key of {other}: correct it, or `reach`")
            }
            Finding::OnlyOthers(reaches) => {
                served.extend(reaches.iter().map(ReachId::to_string));
                denials += 1;
            }
        }
    }
    served.sort();
    served.dedup();
    let served = served.join(", ");
    Ok((denials == examinations.len()).then(|| {
        format!("none of the `sources` of {reach} serves that reach. They serve [{served}]")
    }))
}

async fn examine(source: &Source) -> Option<Finding> {
    if let Ok(voucher) = source.fetch_voucher().await {
        source.report(News::Witnesses { voucher: Some(voucher), answers: None }).await.ok();
        return None;
    }
    let Source { client, address, pin, .. } = source;
    let listed: Vec<ReachJson> = client.get_json(address, "/v1/reaches").await.ok()?;
    if let Some(other) = listed.iter().find(|it| it.public_key == pin.key && it.reach != pin.reach)
    {
        let pin = Pin { reach: other.reach, ..*pin };
        Source { pin, ..source.clone() }.fetch_voucher().await.ok()?;
        return Some(Finding::KeyOf(other.reach));
    }
    // A reach that is not founded yet is not listed either, but its `latest` is 503.
    let reaches = Vec::from_iter(listed.iter().map(|it| it.reach));
    let latest = client.get(address, &source.path("latest")).await.ok()?;
    (latest.status == 404 && !reaches.contains(&pin.reach)).then_some(Finding::OnlyOthers(reaches))
}
