//! The JSON of `/v1/reaches/{reach}/challenge`.

use basin_reading::{Attestation, ChallengeAnswer, Epoch, NodeKey, Signature};
use serde::{Deserialize, Serialize};

use super::{NonceText, text};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChallengeJson {
    epoch: Epoch,
    #[serde(with = "text")]
    roster: [u8; 32],
    path: Vec<NonceText>,
    #[serde(flatten)]
    attestation: AttestationJson,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum AttestationJson {
    Signature(#[serde(with = "text")] Signature),
    Stations(Vec<WordJson>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct WordJson {
    #[serde(with = "text")]
    pub key: NodeKey,
    #[serde(with = "text")]
    pub signature: Signature,
}

impl From<ChallengeAnswer> for ChallengeJson {
    fn from(ChallengeAnswer { epoch, roster, path, attestation }: ChallengeAnswer) -> Self {
        let attestation = match attestation {
            Attestation::Key(signature) => AttestationJson::Signature(signature),
            Attestation::Stations(words) => AttestationJson::Stations(
                words.into_iter().map(|(key, signature)| WordJson { key, signature }).collect(),
            ),
        };
        Self { epoch, roster, path: path.into_iter().map(NonceText).collect(), attestation }
    }
}

impl From<ChallengeJson> for ChallengeAnswer {
    fn from(ChallengeJson { epoch, roster, path, attestation }: ChallengeJson) -> Self {
        let attestation = match attestation {
            AttestationJson::Signature(signature) => Attestation::Key(signature),
            AttestationJson::Stations(words) => {
                Attestation::Stations(words.into_iter().map(|it| (it.key, it.signature)).collect())
            }
        };
        Self { epoch, roster, path: path.into_iter().map(|it| it.0).collect(), attestation }
    }
}
