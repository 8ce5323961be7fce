//! The ways in which a run can break a promise.

#[derive(Debug)]
pub enum Violation {
    /// A connection's records lack packets that were acknowledged, or hold some that were not.
    Miscounted(String),
    Duplicate(String),
    Late(String),
    /// The summaries differ from the records, or from those of the run without faults.
    Misbooked(String),
    LateSummary(String),
    /// A record that is not partial differs from the run without faults.
    SilentlyWrong(String),
    /// A record is partial although nothing was missing.
    NeedlesslyPartial(String),
    /// A tap was given up on before it was due, or after it was back.
    NeedlessGiveUp(String),
    /// A node was fenced, although only taps and the sink have had faults.
    NeedlessFence(String),
    /// Shards were paused without lasting overload.
    NeedlessPause(String),
    /// The timeouts are not those that were ordered, or hold from the wrong time.
    WrongSettings(String),
    UncountedEviction(String),
    UncountedLateness(String),
    Stuck(String),
    /// A second cluster was founded, or an only voter went on from a log that lacks commits.
    Forked(String),
    /// A command took effect twice.
    Repeated(String),
    /// The cluster's time is in the future.
    RanAway(String),
    /// A tap lost packets although its clock was right.
    NeedlesslyLost(String),
    /// A recording was taken, or is waited for, beside a live tap.
    Mixed(String),
}
