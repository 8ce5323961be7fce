//! Numbers and lengths, as deltas and packed tables hold them.

use crosstap_timing::CaptureTime;

/// In place of the length byte, says that the length follows as a `u64`.
const LONG: u8 = u8::MAX;

#[inline]
pub(crate) fn put_with_length(out: &mut Vec<u8>, put_body: impl FnOnce(&mut Vec<u8>)) {
    out.push(LONG);
    let body = out.len();
    put_body(out);
    match out.len() - body {
        len if len < usize::from(LONG) => out[body - 1] = len as u8,
        len => drop(out.splice(body..body, (len as u64).to_le_bytes())),
    }
}

#[inline]
pub(crate) fn take_with_length<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = match *input.split_off_first()? {
        LONG => take::<1>(input)?[0].try_into().ok()?,
        len => usize::from(len),
    };
    input.split_off(..len)
}

pub(crate) fn put<const COUNT: usize>(out: &mut Vec<u8>, numbers: [u64; COUNT]) {
    out.extend_from_slice(numbers.map(u64::to_le_bytes).as_flattened());
}

pub(crate) fn take<const COUNT: usize>(input: &mut &[u8]) -> Option<[u64; COUNT]> {
    let numbers = input.split_off(..8 * COUNT)?.as_chunks().0;
    Some(std::array::from_fn(|at| u64::from_le_bytes(numbers[at])))
}

pub(crate) fn put_times<const COUNT: usize>(out: &mut Vec<u8>, times: [CaptureTime; COUNT]) {
    put(out, times.map(CaptureTime::as_micros));
}

pub(crate) fn take_times<const COUNT: usize>(input: &mut &[u8]) -> Option<[CaptureTime; COUNT]> {
    Some(take(input)?.map(CaptureTime::from_micros))
}
