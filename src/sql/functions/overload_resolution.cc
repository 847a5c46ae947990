#include "sql/functions/overload_resolution.h"

#include <algorithm>
#include <set>

#include "catalog/routine.h"
#include "common/error.h"
#include "types/cast.h"

namespace walshift::sql {
namespace {

using namespace types;

struct Candidate {
  const Function* function;
  std::vector<int> argument_sources;
  std::vector<Oid> parameter_types;  // In the order of the call's arguments.
  // The bindings of anyarray, anyelement and anycompatible.
  Oid array_type = kUnknown;
  Oid element_type = kUnknown;
  Oid compatible_type = kUnknown;
};

const FunctionParameter& get_parameter(const Function& function, size_t index) {
  return function.parameters[std::min(index, function.parameters.size() - 1)];
}

// Assigns the arguments to parameters by position and name.
std::optional<Candidate> map_arguments(const Function& function, size_t argument_count,
                                       std::span<const std::string> names) {
  const auto& parameters = function.parameters;
  if (argument_count > parameters.size() && !function.is_variadic) {
    return std::nullopt;
  }
  Candidate candidate{&function};
  auto& sources = candidate.argument_sources;
  sources.resize(std::max(argument_count, parameters.size()), ResolvedFunction::kDefaultArgument);
  for (size_t source = 0; source < argument_count; ++source) {
    size_t index = source;
    if (!names.empty() && !names[source].empty()) {
      index = std::ranges::find(parameters, names[source], &FunctionParameter::name) -
              parameters.begin();
      if (index == parameters.size()) {
        return std::nullopt;
      }
    }
    if (std::exchange(sources[index], source) != ResolvedFunction::kDefaultArgument) {
      return std::nullopt;
    }
    candidate.parameter_types.push_back(get_parameter(function, index).type);
  }
  for (size_t index = 0; index < parameters.size(); ++index) {
    if (sources[index] == ResolvedFunction::kDefaultArgument && !parameters[index].default_value) {
      return std::nullopt;
    }
  }
  if (function.is_variadic && sources.back() == ResolvedFunction::kDefaultArgument) {
    sources.pop_back();
  }
  return candidate;
}

// Returns true if `candidate` accepts `inputs`, and binds its polymorphic types.
bool bind_types(Candidate& candidate, std::span<const Type> inputs) {
  std::vector<Type> compatible_types;
  for (size_t i = 0; i < inputs.size(); ++i) {
    const Oid parameter = candidate.parameter_types[i];
    const Oid input = inputs[i].oid;
    if (input == kUnknown || parameter == kAny) {
      continue;
    }
    const Oid element = parameter == kAnyArray || parameter == kAnyCompatibleArray
                            ? get_element_type(input)
                            : input;
    if (element == kInvalidOid || (parameter == kAnyNonArray && is_array_type(input)) ||
        (parameter == kAnyEnum && !is_enum_type(input))) {
      return false;
    }
    if (parameter == kAnyCompatible || parameter == kAnyCompatibleArray) {
      compatible_types.emplace_back(element);
    } else if (parameter == kAnyElement || parameter == kAnyArray || parameter == kAnyNonArray ||
               parameter == kAnyEnum) {
      if (candidate.element_type != kUnknown && candidate.element_type != element) {
        return false;
      }
      candidate.element_type = element;
      if (parameter == kAnyArray) {
        candidate.array_type = input;
      }
    } else if (!can_cast(input, parameter, CastContext::kImplicit)) {
      return false;
    }
  }
  // Untyped inputs alone cannot select an enum.
  if (candidate.element_type == kUnknown &&
      std::ranges::count(candidate.parameter_types, kAnyEnum) > 0) {
    return false;
  }
  const auto common_type = find_common_type(compatible_types);
  candidate.compatible_type = common_type.value_or(kUnknown).oid;
  return common_type.has_value();
}

// A user-defined function is hidden by one that takes the same types in an earlier schema, or
// without VARIADIC.
bool is_hidden(const Candidate& candidate, std::span<const Candidate> earlier_candidates) {
  const Function& function = *candidate.function;
  const auto get_schema_oid = [](const Function& overload) {
    return overload.routine != nullptr ? overload.routine->schema_oid : kInvalidOid;
  };
  return std::ranges::any_of(earlier_candidates, [&](const Candidate& earlier) {
    return (get_schema_oid(function) != get_schema_oid(*earlier.function) ||
            (function.routine != nullptr && function.is_variadic &&
             !earlier.function->is_variadic)) &&
           earlier.parameter_types == candidate.parameter_types;
  });
}

// Keeps the candidates with the most arguments for which `predicate(input, parameter)` holds.
void keep_most_matches(std::vector<Candidate>& candidates, std::span<const Type> inputs,
                       bool (*predicate)(Oid, Oid)) {
  const auto count_matches = [&](const Candidate& candidate) {
    int count = 0;
    for (size_t i = 0; i < inputs.size(); ++i) {
      count += predicate(inputs[i].oid, candidate.parameter_types[i]) ? 1 : 0;
    }
    return count;
  };
  const int maximum = count_matches(*std::ranges::max_element(candidates, {}, count_matches));
  std::erase_if(candidates,
                [&](const Candidate& candidate) { return count_matches(candidate) < maximum; });
}

// Gives each unknown input the string category or the only possible one, and its preferred type.
void keep_best_categories(std::vector<Candidate>& candidates, std::span<const Type> inputs) {
  std::vector<Candidate> remaining = candidates;
  for (size_t i = 0; i < inputs.size(); ++i) {
    if (inputs[i].oid != kUnknown) {
      continue;
    }
    const auto classify_parameter = [&](const Candidate& candidate) {
      const TypeInfo& type = get_type_info(candidate.parameter_types[i]);
      return std::pair(type.category, type.is_preferred);
    };
    std::map<Category, bool> has_preferred_type;
    for (const Candidate& candidate : candidates) {
      const auto [category, is_preferred] = classify_parameter(candidate);
      has_preferred_type[category] |= is_preferred;
    }
    const auto best = has_preferred_type.size() == 1 ? has_preferred_type.begin()
                                                     : has_preferred_type.find(Category::kString);
    if (best == has_preferred_type.end()) {
      return;
    }
    std::erase_if(remaining, [&](const Candidate& candidate) {
      return classify_parameter(candidate) != std::pair<Category, bool>(*best);
    });
  }
  if (!remaining.empty()) {
    candidates = std::move(remaining);
  }
}

// If all known inputs have one type, returns that type for every input.
std::vector<Type> assume_uniform_type(std::span<const Type> inputs) {
  std::set<Oid> known_types;
  for (const Type& input : inputs) {
    known_types.insert(input.oid);
  }
  known_types.erase(kUnknown);
  return known_types.size() == 1 ? std::vector<Type>(inputs.size(), *known_types.begin())
                                 : std::vector(inputs.begin(), inputs.end());
}

// Keeps only the candidate that satisfies `predicate`, if there is exactly one.
template <typename Predicate>
bool keep_unique_match(std::vector<Candidate>& candidates, Predicate predicate) {
  if (std::ranges::count_if(candidates, predicate) != 1) {
    return false;
  }
  std::erase_if(candidates, std::not_fn(predicate));
  return true;
}

void keep_best_candidates(std::vector<Candidate>& candidates, std::span<const Type> inputs,
                          bool is_operator) {
  const std::vector<Type> uniform_inputs = assume_uniform_type(inputs);
  const auto is_exact_match = [&](const Candidate& candidate) {
    return std::ranges::equal(is_operator ? std::span(uniform_inputs) : inputs,
                              candidate.parameter_types, {}, &Type::oid);
  };
  if (keep_unique_match(candidates, is_exact_match)) {
    return;
  }
  keep_most_matches(candidates, inputs,
                    [](Oid input, Oid parameter) { return input == parameter; });
  keep_most_matches(candidates, inputs, [](Oid input, Oid parameter) {
    const TypeInfo& type = get_type_info(parameter);
    return input == parameter ||
           (type.is_preferred && type.category == get_type_info(input).category);
  });
  keep_best_categories(candidates, inputs);
  keep_unique_match(candidates,
                    [&](Candidate candidate) { return bind_types(candidate, uniform_inputs); });
}

Oid substitute_type(const Candidate& candidate, Oid type) {
  switch (type) {
    case kAnyElement:
    case kAnyEnum:
    case kAnyNonArray:
      if (candidate.element_type == kUnknown) {
        throw Error(sql_state::kDatatypeMismatch,
                    "could not determine polymorphic type because input has type unknown");
      }
      return candidate.element_type;
    case kAnyArray:
      return candidate.array_type != kUnknown
                 ? candidate.array_type
                 : get_array_type(substitute_type(candidate, kAnyElement));
    case kAnyCompatible:
      return candidate.compatible_type;
    case kAnyCompatibleArray:
      return get_array_type(candidate.compatible_type);
    case kAny:
      return kText;
    default:
      return type;
  }
}

ResolvedFunction instantiate_candidate(const Candidate& candidate, std::span<const Type> inputs) {
  const Function& function = *candidate.function;
  ResolvedFunction resolved{.function = &function, .argument_sources = candidate.argument_sources};
  for (const int source : candidate.argument_sources) {
    const Oid parameter = get_parameter(function, resolved.argument_types.size()).type;
    const Oid input = source == ResolvedFunction::kDefaultArgument ? kUnknown : inputs[source].oid;
    const bool keeps_input_type =
        parameter == kAny && (input != kUnknown || function.accepts_unknown);
    resolved.argument_types.emplace_back(keeps_input_type ? input
                                                          : substitute_type(candidate, parameter));
  }
  for (const FunctionColumn& column : function.output_columns) {
    resolved.result_columns.push_back({column.name, substitute_type(candidate, column.type)});
  }
  if (resolved.result_columns.empty()) {
    resolved.result_columns.push_back(
        {function.name, substitute_type(candidate, function.result_type)});
  }
  resolved.result_type =
      resolved.result_columns.size() == 1 ? resolved.result_columns[0].type : kRecord;
  return resolved;
}

}  // namespace

std::vector<ResolvedFunction> select_overloads(const std::list<Function>& overloads,
                                               std::span<const Type> argument_types,
                                               std::span<const std::string> argument_names,
                                               bool is_operator,
                                               const UserOverloads& user_overloads) {
  std::vector<Candidate> candidates;
  const auto add_candidate = [&](const Function& function) {
    auto candidate = map_arguments(function, argument_types.size(), argument_names);
    if (candidate && bind_types(*candidate, argument_types) && !is_hidden(*candidate, candidates)) {
      candidates.push_back(std::move(*candidate));
    }
  };
  const std::span user_functions(user_overloads.functions);
  for (const Function* function : user_functions.first(user_overloads.preceding_count)) {
    add_candidate(*function);
  }
  std::ranges::for_each(overloads, add_candidate);
  for (const Function* function : user_functions.subspan(user_overloads.preceding_count)) {
    add_candidate(*function);
  }
  if (candidates.size() > 1) {
    keep_best_candidates(candidates, argument_types, is_operator);
  }
  std::vector<ResolvedFunction> matches;
  for (const Candidate& candidate : candidates) {
    matches.push_back(candidates.size() == 1 ? instantiate_candidate(candidate, argument_types)
                                             : ResolvedFunction{candidate.function});
  }
  return matches;
}

}  // namespace walshift::sql
