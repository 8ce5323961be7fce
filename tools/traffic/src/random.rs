//! Random numbers that are the same on every machine and in every release.

/// Scrambles `value`, one to one (the SplitMix64 finaliser).
#[inline]
pub fn scramble(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// A probability, in units of 2⁻²⁴.
#[derive(Clone, Copy, Debug, Default)]
pub struct Chance(u32);

impl Chance {
    pub const fn of(probability: f64) -> Chance {
        Chance((probability * (1 << 24) as f64) as u32)
    }

    /// Decides by the low 24 of `bits`.
    #[inline]
    pub fn hits(self, bits: u64) -> bool {
        (bits as u32 & 0xff_ffff) < self.0
    }
}

/// A SplitMix64 sequence. Each connection has its own, so that any tap can replay it alone.
#[derive(Clone, Debug)]
pub struct Random(u64);

impl Random {
    #[inline]
    pub fn new(seed: u64, item: u64) -> Random {
        Random(scramble(seed ^ scramble(item)))
    }

    #[inline]
    pub fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        scramble(self.0)
    }

    /// Uniform in `low..high`, or `low` if that is empty.
    #[inline]
    pub fn between(&mut self, low: i64, high: i64) -> i64 {
        low + ((u128::from(self.bits()) * (high - low).max(0) as u128) >> 64) as i64
    }

    /// Uniform in `0..1`.
    #[inline]
    pub fn unit(&mut self) -> f64 {
        (self.bits() >> 11) as f64 / (1u64 << 53) as f64
    }

    #[inline]
    pub fn percent(&mut self, percent: i64) -> bool {
        self.between(0, 100) < percent
    }

    #[inline]
    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.between(0, choices.len() as i64) as usize]
    }

    /// In `low..low << octaves`, each octave equally likely. As a rank, this is Zipf's law with exponent 1.
    #[inline]
    pub fn octaves(&mut self, low: i64, octaves: i64) -> i64 {
        let base = low << self.between(0, octaves);
        self.between(base, 2 * base)
    }

    /// Pareto with mean 1 and shape 1.2, cut off at 1,000 times its least value.
    pub fn pareto(&mut self) -> f64 {
        const SHAPE: f64 = 1.2;
        /// 1000 to the power of -SHAPE.
        const CUT: f64 = 2.511_886_431_509_58e-4;
        const MEAN: f64 = SHAPE / (SHAPE - 1.0) * (1.0 - 1000.0 * CUT) / (1.0 - CUT);
        // The platform's `powf` may round differently from one machine to the next.
        libm::pow(1.0 - self.unit() * (1.0 - CUT), -1.0 / SHAPE) / MEAN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pareto_has_mean_one() {
        let mut random = Random::new(1, 2);
        let mean = (0..400_000).map(|_| random.pareto()).sum::<f64>() / 400_000.0;
        assert!((mean - 1.0).abs() < 0.03, "{mean}");
    }
}
