//! The parts of a poll that threads can do side by side.

/// See [`Interface::poll_with`](super::Interface::poll_with).
pub trait PollJob: Send {
    fn run(&mut self);
}

/// Runs each job once.
pub(super) type RunAll<'a> = dyn Fn(&mut [&mut dyn PollJob]) + 'a;

pub(super) fn run_with(run_all: &RunAll, jobs: &mut [impl PollJob]) {
    run_all(&mut Vec::from_iter(as_jobs(jobs)));
}

pub(super) fn as_jobs(jobs: &mut [impl PollJob]) -> impl Iterator<Item = &mut dyn PollJob> {
    jobs.iter_mut().map(|job| job as &mut dyn PollJob)
}
