//! Why a question gets no answer.

use crosstap_sink::SinkError;

#[derive(Debug, thiserror::Error)]
pub enum ReportError {
    /// The question cannot be answered as it was put.
    #[error("{0}")]
    Question(&'static str),
    #[error("{0}")]
    UnknownName(String),
    #[error("{0}")]
    MovedTap(String),
    #[error(transparent)]
    Sink(#[from] SinkError),
}
