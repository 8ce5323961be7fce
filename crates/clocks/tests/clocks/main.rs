mod correction;
mod solver;
mod steering;
mod traffic;
