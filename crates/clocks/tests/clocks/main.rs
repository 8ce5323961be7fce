mod correction;
mod doubts;
mod solver;
mod steering;
mod traffic;
